# Knowing a site's function

The agent saves a model's outputs, and dates the model, by its identity. For a Python function that was a digest of the files that its source seemed to name.
[AGENT-1](bugs/AGENT-1-new-weights-not-noticed.md) showed that this misses files, and [LEAD-18](bugs/LEAD-18-other-weights-make-a-stale-model-fresh.md) that it takes in too many.

| option | verdict |
| --- | --- |
| More endings, or any quoted name that is a file | Misses computed paths, and takes a function's own log for weights. Not built. |
| An audit hook that notes the files opened | Misses libraries that open files in C, such as ONNX Runtime and HDF5. Not built. |
| Never reuse a function's outputs | A fixed model would predict 50,000 items every two hours, and could not resume. Not built. |
| Predict some saved items again, at random | A model whose answers depend on the batch would seem new at every turn. Added later, with whole batches, to discard outputs but never to date a model. |
| **Predict one fixed batch in each new process** | Chosen. It needs no knowledge of files, and the same answer also dates the model. |

A function may draw random numbers. So a gap above 1/16 of a logit counts only if it is three times the most that the function has differed from itself, in repeats by the same process. Three repeats with no memory [were too few](bugs/AGENT-23-random-flip.md).
The files' digest stays as a second guard: any change to it discards the saved outputs, though it gives no new date by itself.
