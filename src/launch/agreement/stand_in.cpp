#include "launch/agreement/stand_in.hpp"

#include <utility>

namespace spikemux::launch {

StandIn::StandIn(Transport& transport, MemberState answer)
    : transport_(transport), answer_(std::move(answer)) {
  answer_.wants_answer = false;
}

void StandIn::on_message(Rank from, ByteView message) {
  const Machine count = transport_.machines().processes();
  const TimePoint now = std::chrono::steady_clock::now();
  const std::optional<MemberState> state = MemberState::decode(message, count, now);
  if (!state) return;  // a part of the model, which is asked for again
  messages_[from].assign(message.begin(), message.end());
  if (!state->wants_answer) return;
  const Bytes answer = answer_.encode(count, now, false);
  const ByteView part = answer;
  transport_.send(from, {&part, 1});
}

}  // namespace spikemux::launch
