# LIB-301, LIB-302. After any restore, support failed behind a gateway, and a refused score was not told of

State: fixed.

**Found by** an independent check.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| LIB-301 | Behind nginx, `support(versions=...)` got a 414 for good, and the student stopped learning. | A request named 512 versions, which have 15 digits after a restore. | It names 256, in under 7 kB. | `test_a_request_for_support_fits_a_gateways_line` |
| LIB-302 | A model had no score, and the log was empty. | Every `wrong_shape` passed for an undone class, as a node of 0.2 needed. | A score goes by the refusal's `final`. | `test_a_score_of_the_wrong_shape_is_told_of` |
