# SITE-103. A DICOM image with an unusual HighBit, and an ECG in `microV`, are misread

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent. An image with 12 bits stored and HighBit 15 gave the label 0.982, and a record in `microV` gave 1.0. Both should have given 0.881.

**Cause.** The agent never looked at HighBit, and took every unit that it did not know for millivolts.

**Fix.** An image whose bits are not the lowest of their words is unreadable, like any other that cannot be decoded. The present DICOM standard does not allow such an image.
Units may be spelt with `volt` or `volts`, and with `milli`, `micro`, `mc` or `nano`. Any other word that ends in `V` or `volt` makes the record unreadable. A unit that is no voltage is taken as it is, as before.

**Cost.** Such images are left out and not converted. Saved outputs are computed once more, as for SITE-101.

**Test.** `test_an_image_whose_bits_are_not_the_lowest_of_their_words_is_refused`, `test_a_voltage_of_unknown_size_is_refused_and_another_unit_is_taken_as_it_is`
and `test_one_heart_gives_one_input_whatever_the_units_of_its_record`.

**Tried on the real system.** An independent tester saw `milliVolt` read as `mV`, and a record in `kV` and a shifted HighBit left out with a reason.
