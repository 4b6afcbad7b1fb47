// Reads segments of the run's own folder back, to see that they are intact.
#pragma once

#include <functional>
#include <map>

#include "checkpoint/epoch/context.hpp"
#include "checkpoint/files/segment.hpp"

namespace spikemux::checkpoint {

struct SegmentFile {
  SegmentId id;
  Series series = Series::original;
  std::uint32_t unused = 0;  ///< In place of padding, since it is sent as its bytes.

  Path path(const Context& context) const { return record_in(context.folder) / id.name(series); }
  friend auto operator<=>(const SegmentFile&, const SegmentFile&) = default;
};

/// Throws Damage for another run's, which the next recovery then reads and refuses.
void require_own_segment(const Context& context, const SegmentReader& segment);

/// Gives the file's size. Throws Damage.
std::uint64_t read_back(const Context& context, const SegmentFile& file);

/// Likewise, and makes it durable, since someone may have copied it here.
std::uint64_t read_back_and_sync(const Context& context, const SegmentFile& file);

/// Calls `work` once for each index below `count`, which stands for a file. Many files get all cores.
/// Rethrows one of the errors.
void for_each_file(const Context& context, std::size_t count, const std::function<void(std::size_t)>& work);

/// Collective. If a leader has many `files`, all cores of its site read and sync them. It gets the sizes of
/// those that have passed, and must look at any others itself.
std::map<SegmentFile, std::uint64_t> read_back_together(const Context& context,
                                                        std::span<const SegmentFile> files);

/// A disk that has spoilt one file may have spoilt more, and one recovery should mend them all. So this reads
/// the `others`, and throws the `damage` with all that fail.
[[noreturn]] void throw_with_further(const Context& context, Damage damage,
                                     std::span<const SegmentFile> others);

/// Calls `read`, and does that with its Damage.
void naming_further_damage(const Context& context, const std::function<void()>& read,
                           const std::function<std::vector<SegmentFile>()>& others);

}  // namespace spikemux::checkpoint
