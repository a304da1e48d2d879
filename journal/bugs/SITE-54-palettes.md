# SITE-54. A DICOM palette of 8-bit entries comes out black or scrambled

State: fixed.

**How it showed.** In attacking SITE-10's fix, an independent check found that entries which each have a word gave a black image, and that 12-bit pixels wrapped round the table.

**Cause.** Palettes still went through pydicom's tables.

**Fix.** Plain palettes go through the same lookup as greys. Segmented ones are still left to pydicom.

**Cost.** Outputs that an earlier release saved are computed again.

**Test.** `test_a_palette_of_8_bit_entries_is_neither_black_nor_scrambled`.
