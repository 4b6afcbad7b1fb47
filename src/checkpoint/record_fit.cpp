#include "checkpoint/record_fit.hpp"

#include "checkpoint/part.hpp"

namespace spikemux::checkpoint {
namespace {

Digest sum_of_all(const Context& context, Digest own) {
  return all_reduce(context.communicator, Channel::main, {own}, Reduction::sum)[0];
}

Counts spikes_in(ByteView tail, StepRange range) {
  Counts counts;
  std::vector<Spike> spikes;
  for (const ByteView block : blocks_of<Spike>({tail})) {
    ByteReader input(block);
    const RecordBlockHeader header = read_block_header(input);
    decode_block(header, input.rest(), spikes);
    counts.add_spikes(within<Spike>(spikes, range));
  }
  return counts;
}

}  // namespace

StepRange only_in_tails(const RecordSurvey& record, const CheckpointId& id, const PartSurvey& parts) {
  return {record.stored_since(id.epoch, {parts.needs_record_through, id.step}), id.step};
}

bool fits_checkpoint(const Context& context, const RecordSurvey& record, const CheckpointId& id,
                     const PartSurvey& parts) {
  const StepRange tails = only_in_tails(record, id, parts);
  if (record.is_all_of(id.epoch, tails.after)) return true;
  Digest difference = record.count_spikes_here(tails.after).record_digest;
  for (const Path& file : parts.supplied) {
    PartReader part(context.disk, file);
    difference -= part.counts().record_digest;
    if (!tails.empty())
      difference += naming_damage(file, [&] { return spikes_in(part.tail(), tails); }).record_digest;
  }
  return sum_of_all(context, difference) == 0;
}

bool fits_summary(const Context& context, const RecordSurvey& record, Step step, const Counts& summary) {
  return sum_of_all(context, record.count_spikes_here(step).record_digest) == summary.record_digest;
}

}  // namespace spikemux::checkpoint
