#include "checkpoint/record/reading_back.hpp"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"
#include "checkpoint/epoch/one_model.hpp"
#include "checkpoint/epoch/side_by_side.hpp"
#include "spikemux/core_set.hpp"

namespace spikemux::checkpoint {
namespace {

/// With fewer, a further thread or process costs more than it gains.
constexpr std::size_t files_for_a_reader = 16;

SegmentReader verified(const Context& context, const SegmentFile& file) {
  SegmentReader reader(context.disk, record_in(context.folder), file.id, file.series);
  require_own_segment(context, reader);
  reader.verify();
  return reader;
}

/// 0 for each that fails.
std::vector<std::uint64_t> sizes_of_intact(const Context& context, std::span<const SegmentFile> files) {
  std::vector<std::uint64_t> sizes(files.size());
  for_each_file(context, files.size(), [&](std::size_t i) {
    try {
      sizes[i] = read_back_and_sync(context, files[i]);
    } catch (const Damage&) {
    }
  });
  return sizes;
}

}  // namespace

void require_own_segment(const Context& context, const SegmentReader& segment) {
  if (!is_same_run(context.run(), segment.run())) throw Damage(segment.file().path(), "it is another run's");
}

std::uint64_t read_back(const Context& context, const SegmentFile& file) {
  return verified(context, file).file().size();
}

std::uint64_t read_back_and_sync(const Context& context, const SegmentFile& file) {
  const SegmentReader reader = verified(context, file);
  reader.file().sync();
  return reader.file().size();
}

void for_each_file(const Context& context, std::size_t count, const std::function<void(std::size_t)>& work) {
  const std::size_t readers = std::min(count / files_for_a_reader, CoreSet::for_new_threads().cores().size());
  share_among_threads(context, count, readers, work);
}

std::map<SegmentFile, std::uint64_t> read_back_together(const Context& context,
                                                        std::span<const SegmentFile> files) {
  Communicator& communicator = context.communicator;
  const bool has_many = files.size() >= 2 * files_for_a_reader;
  if (!holds_anywhere(communicator, Channel::main, has_many)) return {};

  const std::span<const Rank> ranks = context.sites.ranks_on(context.site());
  std::vector<std::vector<SegmentFile>> shares(
      has_many ? std::min(ranks.size(), files.size() / files_for_a_reader) : 0);
  for (std::size_t i = 0; has_many && i < files.size(); ++i) shares[i % shares.size()].push_back(files[i]);
  // The ranks of a machine stand together, and the machines should share the work.
  const auto rank_for = [&](std::size_t share) { return ranks[share * ranks.size() / shares.size()]; };
  std::vector<Parcel> orders;
  for (std::size_t i = 0; i < shares.size(); ++i) orders.push_back({rank_for(i), to_bytes(shares[i])});

  std::vector<Parcel> answers = communicator.all_to_all(Channel::main, std::move(orders));
  for (Parcel& each : answers)
    each.bytes = to_bytes(sizes_of_intact(context, ByteReader(each.bytes).array<SegmentFile>()));
  answers = communicator.all_to_all(Channel::main, std::move(answers));

  std::map<SegmentFile, std::uint64_t> passed;
  for (std::size_t share = 0; share < shares.size(); ++share) {
    const auto sizes = ByteReader(answers.at(share).bytes).array<std::uint64_t>();
    for (std::size_t i = 0; i < sizes.size(); ++i) {
      if (sizes[i] > 0) passed[shares[share].at(i)] = sizes[i];
    }
  }
  return passed;
}

void throw_with_further(const Context& context, Damage damage, std::span<const SegmentFile> others) {
  std::vector<std::uint8_t> has_failed(others.size());
  for_each_file(context, others.size(), [&](std::size_t i) {
    try {
      if (others[i].path(context) != damage.file) read_back(context, others[i]);
    } catch (const Damage&) {
      has_failed[i] = 1;
    }
  });
  for (std::size_t i = 0; i < others.size(); ++i) {
    if (has_failed[i] != 0) damage.further.push_back(others[i].path(context));
  }
  throw std::move(damage);
}

void naming_further_damage(const Context& context, const std::function<void()>& read,
                           const std::function<std::vector<SegmentFile>()>& others) {
  std::optional<Damage> damage;  // Nothing may wait inside a handler.
  try {
    return read();
  } catch (const Damage& found) {
    damage = found;
  }
  throw_with_further(context, *damage, others());
}

}  // namespace spikemux::checkpoint
