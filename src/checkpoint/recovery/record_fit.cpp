#include "checkpoint/recovery/record_fit.hpp"

#include "checkpoint/files/part.hpp"
#include "spikemux/record.hpp"

namespace spikemux::checkpoint {
namespace {

/// Collective. Each process has a share of both.
bool have_equal_digests(const Context& context, const Counts& record, const Counts& saved) {
  const std::vector<std::uint64_t> sums = all_reduce(
      context.communicator, Channel::main,
      {record.record_digest - saved.record_digest,
       record.sample_digest.value() - saved.sample_digest.value_or(0), saved.sample_digest ? 0U : 1U},
      Reduction::sum);
  return sums[0] == 0 && (sums[1] == 0 || sums[2] > 0);
}

void count_tail(ByteView tail, StepRange range, Counts& counts) {
  for_each_kind([&]<class Entry>(Entry) {
    std::vector<Entry> entries;
    for (const ByteView block : blocks_of<Entry>({tail})) {
      ByteReader input(block);
      const RecordBlockHeader header = read_block_header(input);
      decode_block(header, input.rest(), entries);
      counts.add_entries(within<Entry>(entries, range));
    }
  });
}

}  // namespace

StepRange only_in_tails(const RecordSurvey& record, const CheckpointId& id, const PartSurvey& parts) {
  return {record.stored_since(id.epoch, {parts.needs_record_through, id.step}), id.step};
}

Counts count_record_once(const Context& context, StepRange range) {
  Counts counts;
  if (context.rank() != context.leader_of(0)) return counts;
  RecordReader reader(context.disk, context.folder, 1);
  reader.skip_to(range.after + 1);
  const auto add = [&](auto entries) {
    counts.add_entries(within(entries, range));
    return !entries.empty() && entries.back().step <= range.last;
  };
  while (add(reader.next())) continue;
  while (add(reader.next_samples())) continue;
  return counts;
}

bool fits_checkpoint(const Context& context, const RecordSurvey& record, const CheckpointId& id,
                     const PartSurvey& parts) {
  const StepRange tails = only_in_tails(record, id, parts);
  if (record.is_vouched_for_by(id.epoch, tails.after)) return true;
  Counts found = record.count_here(tails.after);
  Counts saved;
  for (const Path& file : parts.supplied) {
    const PartReader part(context.disk, file);
    saved.add(part.counts());
    if (!tails.empty()) naming_damage(file, [&] { count_tail(part.tail(), tails, found); });
  }
  return have_equal_digests(context, found, saved);
}

bool fits_summary(const Context& context, const RecordSurvey& record, Step step, const Counts& summary) {
  return have_equal_digests(context, record.count_here(step), context.rank() == 0 ? summary : Counts());
}

}  // namespace spikemux::checkpoint
