# Files in doubt

## The problem

Some files have two readings with the same bytes: a dark image of 16 bits and a bright one of 15, numbered leads, a record of another length, a signed DICOM image with no window (L-46, FILE-44, FILE-124).
Release 0.4 chose one reading and logged the first such file. A patient's row then had a flag and no word, though the reading might be wrong.

## The options

| option | why not, or why |
| --- | --- |
| Refuse them | That was tried before, and stopped sound sites. |
| A note beside the flag | Programs read the flag and not the note. |
| Probabilities and a note, and no flag until the setting is stated | Chosen. One line of the settings ends it, and takes effect with the model that is in use. |

The readers already called `depth.tell` for each doubt. `predict` gathers those calls for the one file, so a new doubt needs no code of its own there.

## Unfinished copies

The first idea was to refuse raw pixels that end in a long run of zeros. That is wrong, because a collimated film ends so too.
What differs is the edge. A border's edge runs on from row to row, and a copy stops in the middle of a row whose two predecessors go on.

- The first rule refused a sound frame that was turned by about one row over its width. Such a frame breaks off at its top too, so that now excuses it.
- The first rule for a wide band doubted one of pydicom's sample images, whose subject tapers off. The band must now begin abruptly.
- To count a run that begins at a multiple of 512 bytes was considered. By arithmetic it would refuse one bordered film in 256.

Of about 670 images from pydicom's samples, Go's test data and the system, the new checks refused one that had been read: a PNG that lacks its end on purpose.

## What a patient is held against

Release 0.4 used a few reference items. Those can be away (AGENT-221), be of another kind than the cases (AGENT-301, AGENT-302), or stand in for the next backbone's (AGENT-307).
To wait for them mended only the first, and left a clinic without scores. So a triage model now states the kind, spread, sides, depth, leads and rate of its cases. Other models have the same measures taken from the reference items.

## Three more misreadings

An independent check suspected these from the code, and a test then showed each. All three now get an error.

- `x.HEA` was read from `x.hea`, which may be another patient's, since wfdb adds the ending itself (`test_a_header_is_not_read_from_its_namesake_in_small_letters`).
- A moving PNG, GIF or WebP was read as its first frame (`test_a_moving_image_is_not_read_as_its_first_frame`). An MPO is still read as its main image, since cameras put previews there.
- A model that takes one row of values was given arrays with their axes swapped (`test_an_array_with_its_axes_swapped_is_not_given_to_a_flat_input`).
