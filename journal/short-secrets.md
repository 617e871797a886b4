# Short values of `environment` in diagnoses

A worker [replaces the values](bugs/diagnosis-shows-secret-from-environment.md) of `environment` in a diagnosis. It cannot know whether the command printed a value or the text has it by chance.
Replacing a chance occurrence discloses a value that was never printed, because the reader knows the text around it. The question was whether one rule could do without a length.

| Rule | Counterexample |
| --- | --- |
| Replace every occurrence. | `MODE=on` gives `c${MODE}necti${MODE}`, and `THREADS=1` gives `line ${THREADS}:`. Both disclose the value. |
| Replace every word or line that has an occurrence. | The values of all tasks count, so `SEX=F` and `LANE=1` leave nothing of any diagnosis. |
| Replace only whole words. | `$USER$PASSWORD` is shown, which release 2a12099 replaced. |
| Let the job declare its secrets. | The manual of that release tells users to pass secrets in `environment`. |

So two limits remain: a single character, and up to five letters or digits inside a longer word or number. Everything else is replaced. `mysql -padmin` leaked under the earlier definition
of a word, so an option's letter now ends one. A secret of that length is no protection against anyone who can submit a job.

## The rules in 0.5.0

### Diagnoses

Where a failure's diagnosis quotes the command's files, processes or stderr, `${NAME}` stands for a value of any task of the job, or for eight or
more characters of one that is no absolute path. A single character is not replaced, nor are up to five letters or digits inside a longer word or number.
Published files, and the stdout and stderr in `forerun logs`, are what the command wrote.
