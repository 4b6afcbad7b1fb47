#include "launch/agreement/dating.hpp"

namespace spikemux::launch {
namespace {

/// An answer that has taken longer, as through a pause, does not clear the command.
constexpr Duration longest_round = 4 * tick;
/// But on some links every answer takes that long.
constexpr unsigned most_repeats = 2;

}  // namespace

bool Dating::note(Machine from, const MemberState& state, TimePoint read_at, Duration age, MemberState& own) {
  const bool is_news = !own.terms && (own.run == 0 || own.run == state.run) && state.begun > own.begun;
  const Duration epochs_age = state.begun_at ? read_at - *state.begun_at : Duration::max();
  const auto found = inquiries_.find(from);
  const bool is_known = found != inquiries_.end() && found->second.begun == state.begun;
  // Members that have terms are not starting anew, unless they have got them since the question.
  if (!is_news || epochs_age >= age || (state.terms && !is_known)) {
    inquiries_.erase(from);
    return false;
  }
  if (is_known) {
    Inquiry& inquiry = found->second;
    const bool is_answer = state.answer >= inquiry.question && state.answer <= own.question;
    if (inquiry.verdict != Verdict::open || !is_answer) return false;
    if (epochs_age < inquiry.age || age - inquiry.age <= longest_round || inquiry.repeats == most_repeats) {
      inquiry.verdict = epochs_age < inquiry.age ? Verdict::younger : Verdict::not_younger;
      return false;
    }
  }
  const unsigned repeats = is_known ? found->second.repeats + 1 : 0;
  inquiries_.insert_or_assign(from, Inquiry{state.begun, ++own.question, age, repeats});
  return true;
}

bool Dating::is_younger(Machine machine) const {
  return inquiries_.contains(machine) && inquiries_.at(machine).verdict == Verdict::younger;
}

MachineSet Dating::asked() const {
  MachineSet machines;
  for (const auto& [machine, inquiry] : inquiries_) {
    if (inquiry.verdict == Verdict::open) machines.push_back(machine);
  }
  return machines;
}

}  // namespace spikemux::launch
