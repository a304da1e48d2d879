# FILE-90. Rarer forms of images, records, tables and outputs were misread

State: fixed.

**Found by** an independent check of clinics' files, mostly in the decoder alone.

**How it showed.** Each of these passed with no message.

| form | now |
| --- | --- |
| A cut JPEG that has its end marker, also in DICOM | Refused. |
| Uncompressed TIFF in YCbCr or in 16-bit planes, and compressed, signed, big-endian TIFF | Refused with a Pillow before 13. Lab was read rightly by 12.3 and 13.1 in the one file tried. |
| A colour negative of 12 bits in 16 | Refused. |
| Segments of a record with other leads, or a unit after a space | Refused. |
| Leads called `ECG Lead II` or `D2` | Known as II. |
| The patient `17.0`, `1,019`, `1.019` or `1 019` | The same as `17` or `1019`. A site with such codes holds out other patients than before. |
| Percentages from a model | Refused, unless `gives = "logits"`. |

**Cause.** The libraries accept these forms, and the agent trusted them.

**Fix.** As in the table. A cut JPEG was first known by the shape of the middle grey that libjpeg fills in, which missed cuts at the end of a row, and lossless and progressive streams.
An image that ends in that grey, or is progressive, is now decoded again with further bytes before its end marker. They change the pixels only if the decoder still wanted data.

**Cost.** Such an image is decoded three times. A cut within the very last block or lossless row, or just between two progressive scans, is not noticed.

**Test.** Each has one in `test_agent_odd_files.py`, `test_agent_cases.py` or `test_agent_misread.py`.
