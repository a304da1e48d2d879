# TEST-33. A test counted a handshake among the bytes of labels

State: fixed. Found by a reading of the tests that count a link's bytes.

**How it showed.** `test_coarse_labels_take_two_bits_fewer_and_are_not_given_to_a_fine_reader` wants a saving of over 1.8 bits, and mostly saw 1.97. It saw 1.78 in one of 40 runs on crowded cores, and whenever one answer was delayed by 1.2 s.

**Cause.** It compared all the bytes of two readers. The coarse one then took 2.7 kB more, which is about one more connection. The connections were not traced.

**Fix.** It compares the bodies of the answers, each once. That gave 1.97 in 60 runs of 60, and passes with the delay.
