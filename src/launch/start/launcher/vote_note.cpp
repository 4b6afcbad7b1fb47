#include "launch/start/launcher/vote_note.hpp"

#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

struct Start {
  std::uint64_t writer = 0;
  Epoch epoch = 0;
};

}  // namespace

std::optional<Predecessor> VoteNote::read(const MachineNote& note, Machine machine_count) try {
  const Bytes bytes = note.read_votes();
  ByteReader whole(bytes);
  const auto start = whole.get<Start>();
  const auto expected = whole.get<Digest>();
  ByteReader body(whole.view());
  if (checksum(body.rest(), start.writer) != expected) return {};
  return Predecessor{start.epoch, body.get<std::uint64_t>(), get_history(body, machine_count)};
} catch (const FormatError&) {
  return {};
}

void VoteNote::drop_if_outdated(const MachineNote& note, const std::optional<Predecessor>& predecessor,
                                const History& history) {
  if (!predecessor || predecessor->is_outdated_by(history)) note.remove_votes();
}

VoteNote::VoteNote(MachineNote note, const MemberState& state)
    : note_(std::move(note)), command_(state.terms.value().command), writer_(random_id()) {
  if (state.history.votes) note_start(state.attended);
}

void VoteNote::keep(const History& history) const {
  Bytes body;
  ByteWriter fields(body);
  fields.put(command_);
  put_history(fields, history);
  Bytes whole;
  ByteWriter(whole).put(checksum(body, writer_));
  ByteWriter(whole).array(body);
  note_.write_votes(sizeof(Start), whole);
}

void VoteNote::note_start(Epoch epoch) const { note_.write_votes(0, bytes_of(Start{writer_, epoch})); }

}  // namespace spikemux::launch
