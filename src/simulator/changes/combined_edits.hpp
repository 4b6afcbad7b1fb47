// All edits of a running model so far, without what later ones have replaced. So their size follows the
// model, and not the run's age. See journal/a-scripts-age.md.
#pragma once

#include <functional>

#include "simulator/changes/edit.hpp"

namespace spikemux::sim {

class CombinedEdits {
 public:
  CombinedEdits();
  CombinedEdits(CombinedEdits&&) noexcept;
  CombinedEdits& operator=(CombinedEdits&&) noexcept;
  ~CombinedEdits();

  /// Just before the `edit` is applied to the `model`. It takes the edit's sections.
  void add(Edit& edit, ByteView text, const Model& model);
  /// What leads from the unedited model to this one, which has had all those edits.
  Bytes encode(const Model& model) const;

  /// Takes an unedited `model` there, with a call of `apply` for each edit. Returns false, and leaves the
  /// model of no use, if that does not give the encoded model's digest.
  bool restore(ByteView encoded, Model& model, const std::function<void(Edit&)>& apply);

 private:
  struct Stretch;

  void close_stretch(const Model& model, ByteWriter& out) const;

  Bytes closed_;                   ///< Up to the last edit that has changed the network, which stays whole.
  std::unique_ptr<Stretch> open_;  ///< Null if no edit has followed that.
};

}  // namespace spikemux::sim
