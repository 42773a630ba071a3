# A file that was not UTF-8 gave an error without a cause

Found by a model testing the operator's tools. A UTF-16 argument, token or secret file gave "Input length = 1".

**Cause.** The decoder's exception was printed as it is.

**Fix.** `TextFiles.readUtf8` names the file and the encoding.

**Cost.** None.

**Test.** `InputFilesTest.namesFileThatIsNotUtf8`.
