"""Black-box audit of callcap's promises. It shares no code with the product or with its other tests."""
