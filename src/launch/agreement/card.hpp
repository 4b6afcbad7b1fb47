// The one message of the roll call: all that its sender has to say.
#pragma once

#include <optional>
#include <string>

#include "launch/agreement/generation.hpp"
#include "spikemux/digest.hpp"

namespace spikemux::launch {

/// What the members of a command agree on beside the generation. Settled terms never change.
struct Terms {
  std::uint64_t run = 0;
  Digest digest = 0;       ///< Members with different ones cannot work together.
  Bytes body = {};         ///< Sent only to those that have no terms.
  TimePoint drafted = {};  ///< By this machine's clock: it is sent as an age.
};

struct Card {
  History history;
  std::uint64_t run = 0;            ///< Of the history. 0 for a new run or an empty disk.
  Bytes holdings = {};              ///< For whoever drafts the terms.
  std::optional<Terms> terms = {};  ///< Once settled. It then works in its latest generation.
  HostSet missing = {};             ///< As its leader sees it.
  std::string objection = {};       ///< Why it will not take part.
  bool is_fit = true;               ///< False if it answers, but its ranks do not.
  bool wants_stop = false;
  bool wants_answer = false;

  /// `hosts` is the length of the list.
  Bytes encode(Machine hosts, TimePoint now, bool with_body) const;
  /// Empty if `message` is not a card. Any other message must begin with a byte other than 0.
  static std::optional<Card> decode(ByteView message, Machine hosts, TimePoint now);
};

}  // namespace spikemux::launch
