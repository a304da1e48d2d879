# Sites that stopped in ordinary surroundings

An independent check found settings and files that gave no wrong answer, but stopped a site. These were the choices that had an alternative.

| case | options | choice |
| --- | --- | --- |
| JPEG Lossless, JPEG-LS and 12-bit JPEG in DICOM | pylibjpeg, which pydicom supports; or imagecodecs, behind a small plug-in. | imagecodecs, because pylibjpeg's JPEG decoder is under the GPL. It adds 26 MB to the download and 80 MB on disk. Colour is refused in these forms. |
| The service's proxy | A setting in `site.toml`; variables in the unit; or a file of variables. | A file that only its owner can read, since a proxy's address may have a password. It serves a training command's `PATH` too. |
| Ranges in `NO_PROXY`, and a SOCKS proxy that is never used | Rewrite the variables before httpx reads them; or choose the proxy for each request. | Choose it, since a library must not change its program's environment. |
| A name whose first address is silent | httpx has no option for it. | A network backend that tries the next address after 0.25 s. It relies on two private names of httpx and httpcore, which a test exercises. |

An ECG in DICOM is still refused, and `logitx doctor` does not heed `LOGITX_CA_BUNDLE`.
