"""Makes a backbone for the site agent from a pretrained timm model.

    pip install timm onnx onnxscript
    python timm_backbone.py resnet18.a1_in1k backbone.onnx

The file states the normalisation that the model was trained with, which `logitx-site init` copies into the settings.
"""

import argparse
import json

import onnx
import timm
import torch


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("name", help="the model's name in timm")
    parser.add_argument("out", help="the ONNX file to write")
    parser.add_argument("--size", type=int, help="the side of its images in pixels, if not the one it was trained on")
    arguments = parser.parse_args()

    network = timm.create_model(arguments.name, pretrained=True, num_classes=0).eval()  # it gives pooled features
    trained = timm.data.resolve_model_data_config(network)
    channels, height, width = trained["input_size"]
    images = torch.zeros(2, channels, arguments.size or height, arguments.size or width)
    torch.onnx.export(
        network, (images,), arguments.out, dynamo=True, dynamic_shapes=({0: "batch"},), external_data=False
    )
    model = onnx.load(arguments.out)
    onnx.helper.set_model_props(model, {"preprocess": json.dumps({"mean": trained["mean"], "std": trained["std"]})})
    onnx.save(model, arguments.out)


if __name__ == "__main__":
    main()
