# Inputs that were silently misread

An independent check found five kinds of ordinary file that gave a wrong model with no warning. A clinic with 12-bit values in 16-bit PNG files found 2 of 44 pneumonias, against 27 at 8 bits.

| case | options | choice |
| --- | --- | --- |
| Fewer bits than the file declares | Stretch each image to its brightest pixel; guess the depth from it; or refuse until `bits` is set. | Refuse. The first two give one scanner's images different gains, since a dark image of 12 bits looks like a bright one of 11. [15 bits in 16](bugs/L-46-15-bits-in-16.md) came later. |
| A DICOM table that overstates its depth | Refuse; or go by its entries. | Go by its entries, which are the same for every image of that machine. |
| Cases in another range or unit | Compare the backbone's features; or compare its inputs. | Inputs, by a factor of eight in their spread. What a change of gain does to features depends on the network. Neither was measured on real cases. |
| Reference records that differ | Hold each to the first that is read; or compare all the headers before any upload. | All the headers, once for each shard. The first that is read may be the odd one, and would by then have been uploaded. A site that holds only odd shards [is told by the manifest](bugs/L-46-15-bits-in-16.md). |
| Units | List the voltages that are unknown; or list all units that are known. | List the known. The old test, a name that ends in a Latin "v", took Cyrillic microvolts for millivolts. |
| The files that a header names | Mend our reader; or ask wfdb. | wfdb. Go has no such library, so `manifest build` still reads the first field of each line. |

We call wfdb's `rdrecord`, although 7.6 deprecates it, because Python 3.10 gets only 4.3, which lacks its successor. That release also drops every byte of a header that is not ASCII, so such a header is refused there.
`scipy.signal.resample_poly` has replaced `resample`, which took a record for periodic and turned a drift of 1 mV into a step of 0.4 mV.
