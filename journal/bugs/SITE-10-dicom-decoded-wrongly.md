# SITE-10. Some DICOM images are silently decoded wrongly

State: fixed.

**How it showed.** A window that reached beyond the stored range was stretched, by up to 0.23 on a scale of 0 to 1. A negative slope with a window gave the negative image. A table of 8-bit entries scrambled an image of 12 bits.

**Cause.** The agent took black and white from the stored extremes, and relied on pydicom's windows and tables, which have the other two faults.

**Fix.** The agent applies the standard's formulas itself: the modality's rescale or table, then the first table or window, with all three window functions. It also finds them in the functional groups of an enhanced image. Outputs that were saved under the old decoding are discarded, and the heads and the exported model are kept until the next round has judged them. Compressed DICOM was not tried.

**Cost.** An updated agent runs its model on every item once more.

**Test.** Those in python/tests/test_agent_items.py compare with the standard's formulas, among them `test_a_window_that_reaches_beyond_the_stored_values_is_as_a_viewer_shows_it`, `test_a_negative_slope_with_a_window_is_not_inverted` and `test_a_table_of_8_bit_greys_does_not_scramble_an_image_of_12_bits`. `test_outputs_that_an_earlier_release_saved_are_discarded_and_its_heads_kept` is in test_agent_triage.py.

**An independent check** read the code against the formulas, and found nothing.

**Attack.** An independent check compared 18 further forms with the standard's formulas, among them RLE, deflated, JPEG, JPEG 2000, big-endian, signed and colour images; JPEG-LS, lossless JPEG and 12-bit JPEG samples were refused for want of a decoder. Sixteen were right, but a palette whose 8-bit entries each have a word came out black, and one of 8-bit entries for 12-bit pixels came out scrambled. That is fixed as [SITE-54](SITE-54-palettes.md).
