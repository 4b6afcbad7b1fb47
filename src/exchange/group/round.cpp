#include "exchange/group/round.hpp"

#include "spikemux/trace.hpp"

namespace spikemux::group {

Round::Round(Member& member, StreamId stream, const RoutePlan& plan)
    : member_(member),
      stream_(stream),
      plan_(plan),
      trace_(stream == spike_stream ? member.options().trace : nullptr) {
  for (const Stage& stage : plan) {
    receives_.insert(receives_.end(), stage.receives.begin(), stage.receives.end());
    stage_sizes_.push_back(stage.receives.size());
  }
}

void Round::begin(Content& content) {
  content_ = &content;
  missing_ = receives_;
  origins_to_come_.clear();
  for (const Transfer& transfer : missing_) origins_to_come_.push_back(transfer.origins.count);
  lacking_ = stage_sizes_;
  taken_ = 0;
  sent_stages_ = 0;
  send_due();
}

void Round::send_due() {
  while (sent_stages_ < lacking_.size() && (sent_stages_ == 0 || lacking_[sent_stages_ - 1] == 0)) {
    if (trace_ != nullptr) {
      for (const Transfer& transfer : plan_[sent_stages_].sends)
        trace_->add(Trace::Kind::sent, transfer.peer);
    }
    content_->send(sent_stages_++);
  }
}

bool Round::look(bool wait) { return member_.expect(stream_, missing_, lacking_[sent_stages_ - 1], wait); }

void Round::relay() {
  while (!missing_.empty()) {
    if (taken_ == messages_.size()) messages_.emplace_back();
    const std::size_t index = member_.take_any(stream_, missing_, messages_[taken_]);
    if (index == missing_.size()) return;
    const std::uint32_t origins = content_->read(missing_[index], messages_[taken_++]);
    if (origins > origins_to_come_[index]) throw FormatError("a peer sent the same origin twice");
    origins_to_come_[index] -= origins;
    if (origins_to_come_[index] == 0) strike_off(index);
  }
}

void Round::strike_off(std::size_t index) {
  if (trace_ != nullptr) trace_->add(Trace::Kind::received, missing_[index].peer);
  missing_.erase(missing_.begin() + static_cast<std::ptrdiff_t>(index));
  origins_to_come_.erase(origins_to_come_.begin() + static_cast<std::ptrdiff_t>(index));
  std::size_t stage = 0;
  for (std::size_t end = lacking_[0]; end <= index;) end += lacking_[++stage];
  --lacking_[stage];
  send_due();
}

std::size_t Round::buffer_bytes() const {
  std::size_t bytes = 0;
  for (const Bytes& message : messages_) bytes += message.capacity();
  return bytes;
}

}  // namespace spikemux::group
