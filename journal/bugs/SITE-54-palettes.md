# SITE-54. A DICOM palette of 8-bit entries comes out black or scrambled

State: fixed.

**How it showed.** In attacking SITE-10's fix, an independent check found that entries which each have a word gave a black image, and that 12-bit pixels wrapped round the table.

**Cause.** Palettes still went through pydicom's tables.

**Fix.** Plain palettes go through the same lookup as greys. Segmented ones are still left to pydicom.

**Cost.** Outputs that an earlier release saved are computed again.

**Test.** `test_a_palette_of_8_bit_entries_is_neither_black_nor_scrambled`.

**Attack.** An independent check read palettes with 16-bit entries, 65,536 entries, an odd count with an offset, and implicit value representations, and also pydicom's sample image, and all were right. Two palettes whose stated depth disagreed with their data were refused, though pydicom had read them rightly, and one that stated 16 bits but used only the low 8 was black both before and after. Segmented palettes of 256 entries were right, but one of 511 8-bit entries still wrapped round.
The two are now read, and the last is refused (`test_a_palette_is_read_by_its_data_or_refused`). The one that is black is so by the standard too.
