# RULE-6. The consensus's AUROC depended on codes that the API says are ignored

State: fixed.

**How it showed.** In a request for a score, any code but 0 says only that the model answers the class. With the code 1, the very same uploads were reported with an AUROC of 0.765 instead of 0.717.

**Cause.** The figures took the code for a count of one positive case, which splits every class, and so they described another consensus than the published one.

**Fix.** The figures take the counts from the site's latest live upload, or from its cap if there is none. Of the score's codes they use only whether they are 0.

**Test.** `TestTheAUROCDoesNotDependOnTheCodeWithWhichAModelSaysThatItAnswers`.

**An independent check** scored the models with mixed codes, with uploads from all of the sites and from half of them, and the AUROC did not change.
