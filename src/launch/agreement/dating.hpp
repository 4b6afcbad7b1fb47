// Whether an epoch that another member knows of began after this member's command.
//
// The machines share no clock, so a state has the epoch's age, and any delay makes the epoch look younger.
// An epoch that looks younger than the command is therefore only asked about. The answer is written after
// the question, so an age in it that is below the command's age at the question is proof.
#pragma once

#include <map>

#include "launch/agreement/member_state.hpp"

namespace spikemux::launch {

class Dating {
 public:
  /// For a state that has just been read, `age` into the command of `own`. Returns whether it has raised
  /// `own.question`, which the sender must then get.
  bool note(Machine from, const MemberState& state, TimePoint read_at, Duration age, MemberState& own);

  /// Whether that machine's epoch is proved to be younger than the command.
  bool is_younger(Machine machine) const;
  /// The machines whose answer is yet to come.
  MachineSet asked() const;

 private:
  enum class Verdict : std::uint8_t { open, younger, not_younger };
  struct Inquiry {
    Epoch begun;
    std::uint64_t question;
    Duration age;  ///< The command's, at the question.
    unsigned repeats = 0;
    Verdict verdict = Verdict::open;
  };

  std::map<Machine, Inquiry> inquiries_;
};

}  // namespace spikemux::launch
