# SITE-34. An ONNX file can take any file in its folder for its weights

State: fixed.

**How it showed.** It was found by reading, and a test confirmed that the agent ran and uploaded a model whose weights were in a file that the settings did not name. A hostile model could name the credentials or the table of cases, and show them to every participant through its predictions. An honest one could have its weights replaced with no new revision.

**Cause.** ONNX lets a tensor name a file that holds its values, and the runtime reads any file in the model's folder.

**Fix.** Before a model is loaded, all its tensors are searched. They may name only `FILE.onnx.data`, `FILE.onnx_data` and what `files` lists, all of which are in the digest.

**Cost.** A model whose weights have another name needs a line in the settings, which the message gives. An ONNX file is read once more when it is loaded.

**Test.** `test_an_onnx_file_cannot_take_another_file_for_its_weights`, in python/tests/test_agent_models.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check named the credentials in a constant, a branch, a sparse tensor and a function, and by `..`, an absolute path, a null byte and a repeated key, and all were refused. It found that a `FILE.onnx.data` which is a symbolic link to the credentials made them allowed, and logits made of their bytes were published. That is fixed as [SITE-53](SITE-53-link-as-weights.md).
