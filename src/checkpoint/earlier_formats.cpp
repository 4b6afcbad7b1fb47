#include "checkpoint/earlier_formats.hpp"

#include <algorithm>

#include "checkpoint/recovery/record_fit.hpp"

namespace spikemux::checkpoint::earlier {
namespace {

/// The earliest epoch whose segments count, by the last step of each stretch. Only 0.5.1 stored any.
using EarliestEpochs = std::map<Step, Epoch>;

EarliestEpochs read_body_of_mark(const SealedFile& file) {
  Bytes body;
  file.read(body_offset, file.body_end() - body_offset, body);
  if (body.empty()) return {};
  const ByteView entries = ByteView(body).first(body.size() - std::min(body.size(), sizeof(Digest)));
  if (ByteReader(ByteView(body).subspan(entries.size())).get<Digest>() != checksum(entries))
    throw Damage(file.path(), "its body is damaged");
  EarliestEpochs earliest;
  for (ByteReader input(entries); !input.empty();) {
    const auto last = input.get<Step>();
    earliest[last] = input.get<Epoch>();
  }
  return earliest;
}

/// For each step the latest epoch's segment counted, unless that was too early.
SegmentList list_by_names(const Mark& mark, std::span<const SegmentId> segments,
                          const EarliestEpochs& earliest) {
  SegmentList list(mark.epoch);
  for (const SegmentPiece& piece : cover(segments, {0, mark.reached()})) {
    const Epoch epoch = segments[piece.segment].epoch;
    Step through = piece.range.after;
    auto stretch = earliest.upper_bound(through);
    for (; through < piece.range.last && stretch != earliest.end() && stretch->second <= epoch; ++stretch)
      through = std::min(stretch->first, piece.range.last);
    if (stretch == earliest.end()) through = piece.range.last;
    list.set({piece.range.after, through}, epoch);
    if (through < piece.range.last) break;
  }
  return list;
}

}  // namespace

std::vector<ItemEntry> read_index_of_version_one(ByteReader& input) {
  std::vector<ItemEntry> entries(input.count(24));
  for (ItemEntry& entry : entries) {
    entry = {input.get<SourceId>(), input.get<std::uint32_t>(), input.get<std::uint64_t>(),
             static_cast<std::uint32_t>(input.get<Digest>())};
  }
  return entries;
}

void read_neighbours(ByteReader& input, Whereabouts& whereabouts) {
  input.array<Rank>();
  whereabouts.sites.insert(whereabouts.sites.end(), {input.text(), input.text()});
}

MarkContent read_mark(const SealedFile& file, ByteReader& input, const Mark& mark,
                      std::span<const SegmentId> segments) {
  MarkContent content{.run = {.is_named = false}, .attendance = input.array<std::byte>()};
  if (!input.empty()) content.label = input.get<Digest>();
  while (!input.empty()) read_neighbours(input, content.whereabouts);
  content.disks = content.attendance.empty() ? 1 : 0;  // Only several machines have an attendance.
  content.lists = {list_by_names(mark, segments, read_body_of_mark(file))};
  return content;
}

MarkContent content_of_bare_mark(const Mark& mark, std::span<const SegmentId> segments) {
  return {.run = {.is_named = false}, .disks = 0, .lists = {list_by_names(mark, segments, {})}};
}

std::optional<Origin> origin_in_digest(Digest stored, Digest model, Origin origin, Step highest) {
  std::optional<Origin> tried = std::move(origin);
  for (tried->step = highest; tried->step > 0; --tried->step) {
    if (stored_digest(model, tried) == stored) return tried;
  }
  return std::nullopt;
}

void take_sample_digests_from_record(const Context& context, StartingPoint& start) {
  start.counts.sample_digest = count_record_once(context, {0, start.step}).sample_digest;
  if (start.repeats_from)
    start.repeats_from->sample_digest = count_record_once(context, {0, start.saved}).sample_digest;
}

}  // namespace spikemux::checkpoint::earlier
