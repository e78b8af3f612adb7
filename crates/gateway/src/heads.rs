//! Questions to the leader about its head. One is out at a time, and answers everyone who was
//! waiting when it was sent.

use std::mem::take;

use tokio::sync::oneshot;

/// Callers that wait for the next question. Any more get no answer.
const WAITING_MAX: usize = 16_384;

#[derive(Default)]
pub(crate) struct HeadQuestions {
    question: u64,
    asked: Vec<oneshot::Sender<u64>>,
    /// They came after the question was sent, so its answer could miss a block that they know of.
    next: Vec<oneshot::Sender<u64>>,
}

impl HeadQuestions {
    /// Returns where the answer will come, and a question to send, if one is due.
    pub fn ask(&mut self) -> (oneshot::Receiver<u64>, Option<u64>) {
        let (sender, answer) = oneshot::channel();
        if self.next.len() < WAITING_MAX {
            self.next.push(sender);
        }
        (answer, self.advance())
    }

    /// Returns the next question to send, if one is due.
    pub fn answer(&mut self, question: u64, number: u64) -> Option<u64> {
        if question != self.question {
            return None;
        }
        for sender in self.asked.drain(..) {
            let _ = sender.send(number);
        }
        self.advance()
    }

    /// The question to repeat, in case it or its answer was lost.
    pub fn unanswered(&self) -> Option<u64> {
        (!self.asked.is_empty()).then_some(self.question)
    }

    fn advance(&mut self) -> Option<u64> {
        if !self.asked.is_empty() || self.next.is_empty() {
            return None;
        }
        self.asked = take(&mut self.next);
        // Random, so that an answer meant for this node's previous boot cannot match.
        self.question = rand::random();
        Some(self.question)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_never_gets_the_answer_to_an_earlier_question() {
        let mut questions = HeadQuestions::default();
        let (mut first, question) = questions.ask();
        let (mut second, none) = questions.ask();
        assert_eq!(none, None);
        let next = questions.answer(question.unwrap(), 7).unwrap();
        assert_eq!(questions.answer(question.unwrap(), 7), None);
        assert_eq!(first.try_recv(), Ok(7));
        assert!(second.try_recv().is_err());
        assert_eq!(questions.answer(next, 9), None);
        assert_eq!(second.try_recv(), Ok(9));
    }
}
