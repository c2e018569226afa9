/** Shows new recovery words, and checks that the member has written them down. */

import { useMemo } from "preact/hooks";
import { messages } from "../language";
import type { Failure } from "../wallet/types";
import { Field, Form } from "./form";
import { Screen } from "./screen";

const CHECKED_WORD_COUNT = 3;

interface WordsProps {
  words: string[];
  onBack: () => void;
  onContinue: () => void;
}

/** Returns one random index from each third of the words. */
function drawWordIndexes(wordCount: number): number[] {
  return Array.from({ length: CHECKED_WORD_COUNT }, (_, index) =>
    Math.floor(((index + Math.random()) * wordCount) / CHECKED_WORD_COUNT),
  );
}

export function ShowWords({ words, onBack, onContinue }: WordsProps) {
  const text = messages.value;
  return (
    <Screen title={text.wordsTitle} onBack={onBack}>
      <p>{text.wordsHelp}</p>
      <ol class="card words" lang="en">
        {words.map((word, index) => (
          <li key={index}>{word}</li>
        ))}
      </ol>
      <Form submitLabel={text.wordsWritten} onSubmit={onContinue} />
    </Screen>
  );
}

export function CheckWords({ words, onBack, onContinue }: WordsProps) {
  const text = messages.value;
  const indexes = useMemo(() => drawWordIndexes(words.length), [words]);
  function checkWords(getField: (name: string) => string): void {
    const wrongIndex = indexes.find(
      (index) => getField(`word-${index}`).trim().toLowerCase() !== words[index],
    );
    if (wrongIndex !== undefined) throw { code: "word_mismatch", number: wrongIndex + 1 } satisfies Failure;
    onContinue();
  }
  return (
    <Screen title={text.checkTitle} onBack={onBack}>
      <p>{text.checkHelp}</p>
      <Form submitLabel={text.continue} onSubmit={checkWords}>
        {indexes.map((index) => (
          <Field key={index} label={text.formatWordLabel(index + 1)} name={`word-${index}`} />
        ))}
      </Form>
    </Screen>
  );
}
