# A line below an earlier version was imported

Found by an independent, model-run test of restores.

**Symptom.** Of three lines with one key, with version 5, none and 3, `import` wrote the third.

**Cause.** `ImportFile` compared a line only with the one selected so far, which had no version.

**Fix.** The selection keeps the highest version of all earlier lines. It costs nothing.

**Test.** `ImportExportTest#ignoresLineBelowAnyEarlierVersionOfItsKey`.
